package tombstone

// UploadMark records that a volume may have acknowledged an upload. Whoever lets journals serve although all of them
// may have lost tombstones stores it first, so its absence after a full sync always proves that the volume is empty.
var UploadMark = Tombstone{}

// IsMark reports whether t is the upload mark or the seal mark, which describe only the files of one cluster.
func (t Tombstone) IsMark() bool { return t.Cookie == 0 && t.RecordSize == 0 }

// RemoveMarks returns the digest that a log would have without its marks. It is equal in all copies of a volume with the same deletes.
func RemoveMarks(digest uint64, hasUploadMark, hasSealMark bool) uint64 {
	if hasUploadMark {
		digest -= UploadMark.computeHash()
	}
	if hasSealMark {
		digest -= NewSealMark().computeHash()
	}
	return digest
}
