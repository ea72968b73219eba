"""Loses the end of the feed, and follows "Repairing a fork" in docs/feed.md."""


def delete_new_batches(cluster, common_batches):
    """Deletes every feed version that is not in common_batches. Returns their bodies by key."""
    lost_batches = {}
    for key, version_id, _ in set(cluster.list_versions(".sitefs/feed/")) - set(common_batches):
        lost_batches[key] = cluster.send_request("GET", f"/firm-files/{key}")[2]
        cluster.delete_version(key, version_id)
    return lost_batches


def restore_batches(cluster, lost_batches):
    """Steps 1 and 2 of the repair."""
    for key, batch in lost_batches.items():
        cluster.put_object(key, batch)
    for key in {key for key, _, _ in cluster.list_versions(".sitefs/feed/") if key > max(lost_batches)}:
        cluster.delete_version(key, None)
