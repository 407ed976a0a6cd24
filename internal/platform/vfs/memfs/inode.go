package memfs

import (
	"bytes"
	"math/rand/v2"
)

// BlockBytes is the unit of atomic writes: a crash tears a write only at
// multiples of this offset.
const BlockBytes = 512

// inode holds the contents of a file.
type inode struct {
	// data is what a process reads. It results from applying unsyncedWrites to durableData.
	data, durableData []byte
	unsyncedWrites    []write
}

// write is an immutable record of a write, or of a truncation to offset bytes.
type write struct {
	offset       int
	data         []byte
	isTruncation bool
}

// apply returns contents after the write.
func (w write) apply(contents []byte) []byte {
	if w.isTruncation {
		return contents[:min(w.offset, len(contents))]
	}
	contents = resize(contents, max(len(contents), w.offset+len(w.data)))
	copy(contents[w.offset:], w.data)
	return contents
}

func resize(contents []byte, size int) []byte {
	if size <= len(contents) {
		return contents[:size]
	}
	return append(contents, make([]byte, size-len(contents))...)
}

func (n *inode) write(w write) {
	n.data = w.apply(n.data)
	n.unsyncedWrites = append(n.unsyncedWrites, w)
}

func (n *inode) sync() {
	for _, w := range n.unsyncedWrites {
		n.durableData = w.apply(n.durableData)
	}
	n.unsyncedWrites = nil
}

// crash leaves each block as it was at the last sync or after one of the later
// writes, as if the page cache had been written back at that moment.
func (n *inode) crash(survives func() bool, random *rand.Rand) {
	cached, stored := bytes.Clone(n.durableData), n.durableData
	minSize := len(stored)
	for _, w := range n.unsyncedWrites {
		if cached = w.apply(cached); w.isTruncation {
			if survives() {
				stored, minSize = w.apply(stored), min(minSize, w.offset)
			}
			continue
		}
		for start := w.offset / BlockBytes * BlockBytes; start < w.offset+len(w.data); start += BlockBytes {
			if survives() {
				stored = write{offset: start, data: cached[start:min(start+BlockBytes, len(cached))]}.apply(stored)
			}
		}
	}
	// The size reaches the disk separately, so a tail can be cut or filled with zeros.
	if len(cached) > minSize && !survives() {
		stored = resize(stored, minSize+random.IntN(2)*random.IntN(len(cached)-minSize+1))
	} else {
		stored = resize(stored, max(len(cached), minSize))
	}
	n.data, n.durableData, n.unsyncedWrites = bytes.Clone(stored), stored, nil
}

func (n *inode) flipBit(bitIndex int64) {
	index, mask := int(bitIndex/8), byte(1)<<(bitIndex%8)
	n.data[index] ^= mask
	if index < len(n.durableData) {
		n.durableData[index] ^= mask
	}
	n.unsyncedWrites = append(n.unsyncedWrites, write{offset: index, data: []byte{n.data[index]}})
}
