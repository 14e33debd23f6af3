# foreign-file: `catalogue import FILE` takes the file of another cluster

Status: fixed

Found by a model testing on real processes. Importing the file of a drill's server deleted a title in production.

**Cause.** The command ignored the file's `cluster_id`.

**Fix.** It takes only the records of its own cluster, and refuses a file that has none.

**Test.** `divergence/import_takes_file_of_other_cluster.py` and `CatalogueFollowerTest`.
