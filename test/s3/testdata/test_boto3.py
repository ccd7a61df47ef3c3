"""Uses a gateway with boto3's default settings. Arguments: its URL and an empty bucket."""

import io
import os
import sys
import urllib.error
import urllib.request

import boto3

endpoint, bucket = sys.argv[1:]
client = boto3.client("s3", endpoint_url=endpoint)
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def send_request(url, method="GET", body=None, headers=None):
    try:
        with opener.open(urllib.request.Request(url, body, headers or {}, method=method)) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


small, large, key = os.urandom(1000), os.urandom(9 << 20), "a b+c/é~.jpg"
client.put_object(Bucket=bucket, Key=key, Body=small, Metadata={"camera": "x100"})
assert client.head_object(Bucket=bucket, Key=key)["Metadata"] == {"camera": "x100"}
client.upload_fileobj(io.BytesIO(large), bucket, "large")
downloaded = io.BytesIO()
client.download_fileobj(bucket, "large", downloaded)
assert downloaded.getvalue() == large
assert client.get_object(Bucket=bucket, Key="large")["Body"].read() == large
for list_objects in client.list_objects, client.list_objects_v2:
    assert [entry["Key"] for entry in list_objects(Bucket=bucket)["Contents"]] == [key, "large"]
    assert list_objects(Bucket=bucket, Prefix="a b+")["Prefix"] == "a b+"

name = {"Bucket": bucket, "Key": key}
url = client.generate_presigned_url("get_object", {**name, "ResponseContentDisposition": 'attachment; filename="a b.jpg"'})
assert send_request(url) == (200, small)
assert send_request(url.replace(".jpg?", ".png?"))[0] == 403
assert send_request(client.generate_presigned_url("get_object", name, ExpiresIn=-10))[0] == 403
assert send_request(client.generate_presigned_url("list_objects", {"Bucket": bucket}))[0] == 200
url = client.generate_presigned_url("put_object", {**name, "ContentType": "image/png", "Metadata": {"camera": "z6"}})
assert send_request(url, "PUT", b"new", {"Content-Type": "text/html"})[0] == 403
assert send_request(url, "PUT", b"new", {"Content-Type": "image/png", "x-amz-copy-source": f"{bucket}/large"})[0] == 403
assert send_request(url, "PUT", b"new", {"Content-Type": "image/png"})[0] == 200
assert client.head_object(**name)["Metadata"] == {"camera": "z6"}

# The response must be XML that boto3 can parse.
odd_keys = ["control\x01", "plain"]
for odd_key in odd_keys:
    client.put_object(Bucket=bucket, Key=odd_key, Body=b"")
assert "Errors" not in client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": odd_key} for odd_key in odd_keys]})
assert client.list_objects_v2(Bucket=bucket)["KeyCount"] == 2

form = client.generate_presigned_post(bucket, "posted", Conditions=[["content-length-range", 1, 4]])
for content, expected_status in ("large", 400), ("tiny", 204):
    fields = {**form["fields"], "file": content}
    body = "".join(f'--b\r\nContent-Disposition: form-data; name="{field}"\r\n\r\n{value}\r\n' for field, value in fields.items()) + "--b--\r\n"
    assert send_request(form["url"], "POST", body.encode(), {"Content-Type": "multipart/form-data; boundary=b"})[0] == expected_status
assert client.get_object(Bucket=bucket, Key="posted")["Body"].read() == b"tiny"
