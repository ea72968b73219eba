#!/usr/bin/python3
"""A user follows the page's own links to download, search for and restore files whose names have URL, HTML or look-alike characters.

Each must give the content of that file, not of its neighbour. --control uses plain names.
"""
from portal_browser import *

NAMES = ["a.txt", "b.txt"] if IS_CONTROL else [
    "Pack #11.7z", "Pack ", "plan%20a.pdf", "plan a.pdf", "plan+a.pdf", "90%done.txt", "R&D; v=2.txt", "R&amp;D.txt", "O'Neil.txt", "'quoted'", "quoted", " leading.txt", "leading.txt",
    "two  spaces.txt", "two spaces.txt", "Example Ltd.", "Example Ltd", "aux.txt", "10 \u00b5m.txt", "10 \u03bcm.txt", "Cafe\u0301.txt", "\u8a2d\u8a08 \U0001f3d7.dwg", "Stra\u00dfe.txt",
    "strasse.txt", "\u0130zmir.txt", "no\u00a0break.txt", "\u062e\u0637\u0629 1.pdf", "x" * 250 + ".dwg", "\u00e9" * 250 + ".dwg"]


def run(cluster):
    client = cluster.connect(0, "alice")
    client.make_directory("50% #1 & co.")
    for index, name in enumerate(NAMES):
        client.write_file(f"50% #1 & co./{name}", make_content(f"file {index}"))
    cluster.drain_sites()
    browser, expected = Browser(cluster, 1, "alice"), sorted(f"file {index}" for index in range(len(NAMES)))
    directory_link = next(link for link in list_links(browser.get_page("/files"), "/files?path=") if "50" in link)
    labels = []
    for link in [link for link in list_links(browser.get_page(directory_link), directory_link) if link != directory_link]:
        downloads = list_links(browser.get_page(link), "/download")
        if not check(len(downloads) == 2, f"the page {link[:90]} has the file and one version"):
            continue
        response = browser.send_request(downloads[0])
        disposition, content = response.getheader("Content-Disposition"), response.read()
        offered_name = urllib.parse.unquote(disposition.split("''", 1)[1]) if "filename*=" in disposition else disposition.split("=", 1)[1].strip('"')
        labels.append(get_label(content))
        name = NAMES[int(labels[-1].split()[1])]
        check(content == make_content(labels[-1]) == browser.send_request(downloads[1]).read(), f"both downloads of {name[:30]!a} are whole")
        if offered_name != name:
            print(f"note: {name[:30]!a} is offered as {offered_name[:60]!a}")
        check(link in list_links(browser.get_page("/search", query=name), "/files"), f"a search for {name[:30]!a} finds it")
    check_equal(sorted(labels), expected, "downloaded files")
    before = read_labels(client, "50% #1 & co.")
    for path in before:
        client.delete(path)
    cluster.drain_sites(delay=3)
    page = browser.get_page("/deleted")
    print(browser.restore_versions(page, list_values(page, "shown")))
    cluster.drain_sites()
    check_equal(read_labels(client, "50% #1 & co."), before, "files after the restore")


run_portal_scenario(run, "--no-delay")
