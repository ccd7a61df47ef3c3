-- A dump of an index that the gateway of 8072b2b wrote.
CREATE TABLE public.attempts (
    write_id text NOT NULL,
    attempt text NOT NULL,
    creation_time bigint NOT NULL
);
CREATE TABLE public.buckets (
    name text NOT NULL,
    creation_time bigint NOT NULL,
    cors text NOT NULL
);
CREATE TABLE public.garbage (
    id text NOT NULL,
    photos text NOT NULL,
    due_time bigint NOT NULL
);
CREATE TABLE public.objects (
    bucket text NOT NULL,
    key bytea NOT NULL,
    size bigint NOT NULL,
    etag text NOT NULL,
    modification_time bigint NOT NULL,
    photos text NOT NULL,
    attributes text NOT NULL
);
CREATE TABLE public.parts (
    upload_id bytea NOT NULL,
    number bigint NOT NULL,
    size bigint NOT NULL,
    etag text NOT NULL,
    modification_time bigint NOT NULL,
    photos text NOT NULL,
    attributes text NOT NULL
);
CREATE TABLE public.settings (
    schema_version bigint NOT NULL,
    cluster_id text NOT NULL
);
CREATE TABLE public.uploads (
    bucket text NOT NULL,
    key bytea NOT NULL,
    id bytea NOT NULL,
    creation_time bigint NOT NULL,
    activity_time bigint NOT NULL,
    attributes text NOT NULL
);
INSERT INTO public.buckets VALUES ('bucket', 1799610480033, '<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>');
INSERT INTO public.garbage VALUES ('ge5itqqqaaaacmc2eor7v5ieiepekoks', 'ge5itqqqaaaacmc2eor7v5ieiepekoks:8388608 fzqadxjaaaaaejhhdpkye6a3b4kctdas:1048576', 1799610495900);
INSERT INTO public.objects VALUES ('bucket', '\x6b6579', 5, '5d41402abc4b2a76b9719d911017c592', 1799610480000, 'fzqadxiqaaaad6rt4nok72hylonhdo2m:5', '{"headers":{"Content-Type":"image/png","x-amz-meta-owner":"a"},"algorithm":"CRC32","checksum":"NhCmhg==","checksum_type":"FULL_OBJECT"}');
INSERT INTO public.objects VALUES ('bucket', '\x656d707479', 0, 'd41d8cd98f00b204e9800998ecf8427e', 1799610480000, '', '{"headers":{"Content-Type":"image/png","x-amz-meta-owner":"a"},"algorithm":"CRC32","checksum":"AAAAAA==","checksum_type":"FULL_OBJECT"}');
INSERT INTO public.objects VALUES ('bucket', '\x6c6172676520c3a9', 9437184, 'b82b4ab87e44976024abc14a1670dac0', 1799610480000, 'sjqit7zaaaaaf2ultytv6jk77qpekoks:8388608 eeuw76yaaaaabwkw5husitfslykctdas:1048576', '{"headers":{"Content-Type":"image/png","x-amz-meta-owner":"a"},"algorithm":"CRC32","checksum":"YyFLrQ==","checksum_type":"FULL_OBJECT"}');
INSERT INTO public.parts VALUES ('\x313866393830333239303365376637366130363135326437323037346335396337626162653139326238656130396234', 1, 4, 'f4c9385f1902f7334b00b9b4ecd164de', 1799610480000, 'za3pgbjaaaaafxh2sgxryitslvyp4726:4', '{"algorithm":"CRC32","checksum":"SQ9wxg==","checksum_type":"FULL_OBJECT"}');
INSERT INTO public.settings VALUES (1, 'f39542bf2cba3360');
INSERT INTO public.uploads VALUES ('bucket', '\x70656e64696e67', '\x313866393830333239303365376637366130363135326437323037346335396337626162653139326238656130396234', 1799610480768, 1799610480776, '{}');
ALTER TABLE ONLY public.attempts
    ADD CONSTRAINT attempts_pkey PRIMARY KEY (write_id, attempt);
ALTER TABLE ONLY public.buckets
    ADD CONSTRAINT buckets_pkey PRIMARY KEY (name);
ALTER TABLE ONLY public.garbage
    ADD CONSTRAINT garbage_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.objects
    ADD CONSTRAINT objects_pkey PRIMARY KEY (bucket, key);
ALTER TABLE ONLY public.parts
    ADD CONSTRAINT parts_pkey PRIMARY KEY (upload_id, number);
ALTER TABLE ONLY public.settings
    ADD CONSTRAINT settings_pkey PRIMARY KEY (schema_version);
ALTER TABLE ONLY public.uploads
    ADD CONSTRAINT uploads_pkey PRIMARY KEY (bucket, key, id);
CREATE INDEX garbage_by_due_time ON public.garbage USING btree (due_time);
