# An archive in MinIO is never pruned

Status: fixed

- **Found by:** a model tester, on real processes. It was a regression of c8b537b3.
- **Symptom:** Every `DeleteObjects` got `411 Length Required`. After 15 s with `--retention 2s`, the bucket had 15 bases and the log 23 errors. Now it has 4 and none.
- **Cause:** The upload timeout replaced every request body by slices, to see its progress. `hyper` sends a stream of slices in chunks unless a header states the length, and `object_store` sets that header only for `PutObject`.
- **Why no test saw it:** The test set `AWS_TIMEOUT`, which bypasses that code, and it waited only for the marker that precedes the deletion.
- **Fix:** Only `PutObject` takes the upload timeout. Every other request keeps its body, and has `object_store`'s own read timeout.
- **Test:** `full_scale_s3_archive_in_minio_survives_races_and_an_outage_and_is_pruned`, and its twin for SeaweedFS. Both prune with the default timeouts, and wait until the bucket's listing lacks the first base.

## The other requests

None of them ran against Amazon's own service. These were checked in `object_store` 0.14.3's source, and the conditional write also against [Amazon's description](https://docs.aws.amazon.com/AmazonS3/latest/userguide/conditional-writes.html). All run against both servers.

| Request | Needs | Has |
|---|---|---|
| `PutObject` | `Content-Length` | The library sets it |
| The same with `If-None-Match: *` | A repetition after 409; 412 means that the object exists | The library does both |
| `DeleteObjects` | `Content-Length` and `Content-MD5` | Both |
| `GetObject`, `ListObjectsV2` | No body | None |

The library's timeouts do not suffice for `PutObject`: its read timeout covers the whole request body, which [failed on a slow link](slow-uplink-completes-no-base.md).
