-- A dump of an index that the gateway of 8072b2b wrote.
PRAGMA foreign_keys=OFF;
BEGIN TRANSACTION;
CREATE TABLE settings (schema_version BIGINT PRIMARY KEY, cluster_id TEXT NOT NULL);
INSERT INTO settings VALUES(1,'f39542bf2cba3360');
CREATE TABLE buckets (name TEXT PRIMARY KEY, creation_time BIGINT NOT NULL, cors TEXT NOT NULL);
INSERT INTO buckets VALUES('bucket',1799610476637,'<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>');
CREATE TABLE objects (bucket TEXT, key BYTEA, size BIGINT NOT NULL, etag TEXT NOT NULL, modification_time BIGINT NOT NULL,
		photos TEXT NOT NULL, attributes TEXT NOT NULL, PRIMARY KEY (bucket, key)) WITHOUT ROWID;
INSERT INTO objects VALUES('bucket',X'656d707479',0,'d41d8cd98f00b204e9800998ecf8427e',1799610476000,'','{"headers":{"Content-Type":"image/png","x-amz-meta-owner":"a"},"algorithm":"CRC32","checksum":"AAAAAA==","checksum_type":"FULL_OBJECT"}');
INSERT INTO objects VALUES('bucket',X'6b6579',5,'5d41402abc4b2a76b9719d911017c592',1799610476000,'sjqit7yaaaaaaelcoqyrx4byi2nhdo2m:5','{"headers":{"Content-Type":"image/png","x-amz-meta-owner":"a"},"algorithm":"CRC32","checksum":"NhCmhg==","checksum_type":"FULL_OBJECT"}');
INSERT INTO objects VALUES('bucket',X'6c6172676520c3a9',9437184,'b82b4ab87e44976024abc14a1670dac0',1799610477000,'bvxdssyaaaaaayj7usfqoupa7qpekoks:8388608 ohbhntaaaaaaa2juuxqkvhc2qmkctdas:1048576','{"headers":{"Content-Type":"image/png","x-amz-meta-owner":"a"},"algorithm":"CRC32","checksum":"YyFLrQ==","checksum_type":"FULL_OBJECT"}');
CREATE TABLE uploads (bucket TEXT, key BYTEA, id BYTEA, creation_time BIGINT NOT NULL, activity_time BIGINT NOT NULL,
		attributes TEXT NOT NULL, PRIMARY KEY (bucket, key, id));
INSERT INTO uploads VALUES('bucket',X'70656e64696e67',X'313866393830333162663436346339613666366539373134346432363237633063373162316361323864616464333164',1799610477262,1799610477270,'{}');
CREATE TABLE parts (upload_id BYTEA, number BIGINT, size BIGINT NOT NULL, etag TEXT NOT NULL, modification_time BIGINT NOT NULL,
		photos TEXT NOT NULL, attributes TEXT NOT NULL, PRIMARY KEY (upload_id, number));
INSERT INTO parts VALUES(X'313866393830333162663436346339613666366539373134346432363237633063373162316361323864616464333164',1,4,'f4c9385f1902f7334b00b9b4ecd164de',1799610477000,'sjqit7yqaaaadmamdozcikiuqnyp4726:4','{"algorithm":"CRC32","checksum":"SQ9wxg==","checksum_type":"FULL_OBJECT"}');
CREATE TABLE attempts (write_id TEXT, attempt TEXT, creation_time BIGINT NOT NULL, PRIMARY KEY (write_id, attempt)) WITHOUT ROWID;
CREATE TABLE garbage (id TEXT PRIMARY KEY, photos TEXT NOT NULL, due_time BIGINT NOT NULL);
INSERT INTO garbage VALUES('za3pgbiaaaaablb74agxvfn2mapekoks','za3pgbiaaaaablb74agxvfn2mapekoks:8388608 ge5itqqaaaaabep56fh2inm6rqkctdas:1048576',1799610492401);
CREATE INDEX garbage_by_due_time ON garbage (due_time);
COMMIT;
