# K1021: after an empty put, boto3 reported a failed put as stored

**Found by** an independent tester of the clients (a model), from public reports on MinIO. With a kill of the gateway, 5 of 5 puts returned 200 and were absent, and `aws s3 mv` deleted files that it had never stored. Without a fault, the second put stalled for 60 s.

**Cause.** botocore sends `Expect: 100-continue` with 0 bytes. `net/http` then sends only the final status, as HTTP allows, and botocore applies that status to the connection's next request too. S3 sends the 100.

**Fix.** The gateway sends the 100 for every request that expects it and has no body, also before an error. With a body, `net/http` sends it or closes the connection.
`Connection: close` would also work, but costs a handshake for each directory marker.

**Cost.** One small write.

**Test.** `TestAPI/*/empty_put`.
