import json

from harness.transfer import SHORT_RETENTION, generate_tables, run_command, run_successfully, write_shuffled_file


def test_verification_covers_the_history_and_the_hot_sets(cluster, tmp_path):
    primary = cluster.start_primary(create_history="1h", **SHORT_RETENTION)
    run_successfully(cluster, "import", write_shuffled_file(tmp_path / "rows.jsonl", generate_tables("shop:", [100])))
    primary.wait_for_checkpoint(primary.connect().write("TABLE.DROP", "shop:0"))
    run_successfully(cluster, "purge")
    report = json.loads(run_successfully(cluster, "inspect", verify=True, json=True))
    assert report["kept_checkpoint_count"] >= 1
    assert report["checked_page_count"] > 10

    missing_pack, damaged_pack = cluster.store.list_objects("packs/")
    last_segment = max(cluster.store.list_objects("log/"))
    cluster.store.delete_object(missing_pack)
    cluster.store.put_object(damaged_pack, b"damage" + cluster.store.get_object(damaged_pack)[6:])
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "later"))
    cluster.store.delete_object(last_segment)
    hot_set = f"hot-sets/{cluster.store.get_key_namespace()}0123456789abcdef"
    cluster.store.put_object(hot_set, b"damage")
    result = run_command(cluster, "inspect", verify=True, json=True)
    assert result.returncode == 3
    damaged_keys = {finding["object"] for finding in json.loads(result.stdout)["damage"]}
    assert damaged_keys == {missing_pack, damaged_pack, last_segment, hot_set}
