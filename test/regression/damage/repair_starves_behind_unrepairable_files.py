#!/usr/bin/python3
"""operator7-5 (D6, E16): behind 1,000 files that no gateway has cached, `verify --repair` never repairs a cached one, however often it runs.

Imported objects are deleted from the bucket. --control loses 900 uncached files instead of 1,000.
"""
from cluster import IS_CONTROL, check_equal, get_label, hash_name, make_content, require, run_scenario, wait_until

UNCACHED_COUNT = 900 if IS_CONTROL else 1000


def run_test(cluster):
    site = cluster.add_site("london")
    ana = site.connect("ana")
    # verify visits suspects in the order of their entry keys.
    *uncached_names, cached_name = sorted((f"sheet-{index}.dwg" for index in range(UNCACHED_COUNT + 1)), key=hash_name)
    version_ids = {name: cluster.put_object(name, make_content(name, 100)) for name in [*uncached_names, cached_name]}
    require(site.run_command("import").returncode == 0, "import succeeds")
    require(wait_until(lambda: get_label(ana.read_file(cached_name)) == cached_name), "london caches one file")
    for name, version_id in version_ids.items():
        cluster.delete_version(name, version_id)

    def is_repaired():
        result = site.run_command("verify", "--repair", is_quiet=True)
        require(result.returncode == 3, f"verify has findings: {result.stdout[-300:]}")
        print(result.stdout.splitlines()[-1])
        return cached_name not in result.stdout

    if not wait_until(is_repaired, 45, 15):
        print(site.run_command("conflicts", is_quiet=True).stdout[-500:])
    ben = cluster.add_site("paris").connect("ben")
    wait_until(lambda: ben.read_file(cached_name), 30, 3)
    check_equal(get_label(ben.try_read_file(cached_name)), cached_name, "the content that paris reads of the file that london has cached")


run_scenario(run_test)
