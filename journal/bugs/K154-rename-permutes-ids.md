# K154: A renamed directory permuted the IDs of equal files

**Found by** an independent tester of the data tools' fixes (a model). After a rename of their directory, 20 of 20 equal files had another file's ID.

**Cause.** A renamed file took any lost line with its content.

**Fix.** Where [the files' identities](K61-equal-files-share-id.md) do not, the longest common path suffix decides, and [a new equal file cannot take the line of a closer one](K210-equal-file-takes-renamed-id.md). If two lines or two files tie, the file fails with the remedy.

**Cost.** The temporary index has 28 bytes for each path component, and a tie needs an edit of the manifest. The time was not measured.

**Tests** that fail without the fix: `TestEqualFilesKeepTheirIDsInARenamedDirectory`, `TestEqualFilesFailWhenEachIsRenamed`.

The tester's script now passes.
