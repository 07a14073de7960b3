# A bucket name with a slash was accepted

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** After `pindb cluster init --bucket pindb/`, the cluster never became ready. A backup to such a name held no partition.
- **Cause:** The S3 client puts the name into the path unescaped, so puts went to keys that start with a slash, and listings did not show them.
- **Fix:** Every command and node refuses a name with a character other than letters, digits and `-._:` before it sends a request. It also refuses `.` and `..`, which a URL resolves as relative paths. That keeps legacy names and tenant prefixes. Trimming would have left `NAME/PATH` and `s3://NAME` broken.
- **Test:** `a_bucket_name_that_would_change_the_request_path_is_refused`.
