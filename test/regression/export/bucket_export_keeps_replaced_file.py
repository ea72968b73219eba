#!/usr/bin/python3
"""operator1-13: `export --delete` to a bucket never deletes its own object once a directory has taken the file's name.

--control: the directory has another name.
"""
from cluster import IS_CONTROL, check_equal, make_content, run_scenario


def run_test(cluster):
    site = cluster.add_site("london")
    ana, directory = site.connect("ana"), "other.pages" if IS_CONTROL else "report.pages"
    ana.write_file("report.pages", make_content("single file"))
    site.drain_saves()
    site.run_command("export", "--delete", "s3://firm-backup/files")
    ana.delete("report.pages")
    ana.make_directory(directory)
    ana.write_file(f"{directory}/index.xml", make_content("package"))
    site.drain_saves()
    for _ in range(2):  # MinIO lists nothing beneath the delete marker, which export must report.
        result = site.run_command("export", "--delete", "s3://firm-backup/files")
        findings = [line for line in result.stdout.splitlines() if not line.startswith(("Files:", "sitefs:"))]
        expected = (0, []) if IS_CONTROL else (3, [True])
        check_equal((result.returncode, ["listings omit" in line for line in findings]), expected, "the exit status and the findings of export")
    check_equal(cluster.send_request("GET", f"/firm-backup/files/{directory}/index.xml")[0], 200, "the HTTP status of the new file")
    check_equal(cluster.send_request("GET", "/firm-backup/files/report.pages")[0], 404, "the HTTP status of the deleted file")
    for key, version_id, _ in cluster.list_versions("files/report.pages", "firm-backup"):
        if key == "files/report.pages":
            cluster.delete_version(key, version_id, "firm-backup")
    for _ in range(2):
        check_equal(site.run_command("export", "--delete", "s3://firm-backup/files").returncode, 0, "export succeeds")


run_scenario(run_test)
