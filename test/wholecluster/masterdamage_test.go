package wholecluster

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
)

// sampleCount is the number of evenly spaced, nonzero bytes of a master's file that the sweep flips.
const sampleCount = 48

// masterDamage is a change to the files of stopped masters.
type masterDamage struct {
	// Kind is flipBit, loseDirectory or rollBack.
	Kind damageKind
	// VictimCount is the number of damaged masters. All masters restart, so any of them may become the leader.
	VictimCount int
	// File is the base name of the file with the flipped bit. Offset is then below sampleCount. If File is empty,
	// Offset counts from each copy of the sealed volume's ID in the Raft log, and so selects a field of its placement.
	File             string
	Offset, BitIndex int
}

func (d *masterDamage) String() string {
	switch {
	case d.Kind != flipBit:
		return fmt.Sprintf("masters-%s/%d", d.Kind, d.VictimCount)
	case d.File == "":
		return fmt.Sprintf("masters-flip-placement/%d.%d/%d", d.Offset, d.BitIndex, d.VictimCount)
	default:
		return fmt.Sprintf("masters-flip-%s/%d.%d/%d", d.File, d.Offset, d.BitIndex, d.VictimCount)
	}
}

// applyMasterDamage takes the files of a rollback from old.
func (c *cluster) applyMasterDamage(applied *masterDamage, old *image) (hasChanged bool) {
	c.stopNodes(shutDown, c.masters...)
	for _, index := range c.random.Perm(masterCount)[:applied.VictimCount] {
		victim := c.masters[index]
		c.logger.Info("simulation: damage", "node", victim.name, "damage", applied)
		files := c.readMasterFiles(victim)
		switch applied.Kind {
		case loseDirectory:
			files, hasChanged = nil, true
		case rollBack:
			files, hasChanged = old.Masters[index], true
		default:
			for _, path := range slices.Sorted(maps.Keys(files)) {
				for _, offset := range c.findMasterOffsets(applied, path, files[path]) {
					files[path][offset] ^= 1 << applied.BitIndex
					hasChanged = true
				}
			}
		}
		c.writeMasterFiles(victim, files)
	}
	if applied.Kind != flipBit {
		c.recoverLostMajority()
	}
	c.startNodes(c.masters...)
	return hasChanged
}

func (c *cluster) findMasterOffsets(applied *masterDamage, path string, contents []byte) (offsets []int) {
	volumeID := binary.BigEndian.AppendUint32(nil, uint32(c.sealedVolume))
	for offset, value := range contents {
		if applied.File == "" && filepath.Ext(path) == ".db" && bytes.HasPrefix(contents[offset:], volumeID) && offset+applied.Offset < len(contents) {
			offsets = append(offsets, offset+applied.Offset)
		} else if applied.File == filepath.Base(path) && value != 0 {
			offsets = append(offsets, offset)
		}
	}
	if applied.File != "" && len(offsets) > 0 {
		return offsets[applied.Offset*len(offsets)/sampleCount:][:1]
	}
	return offsets
}
