package sharedlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
)

// A file starts with the magic number, the format version (4 bytes each), a
// random salt (8 bytes) and the CRC-32C of those. Each entry is the salt, the
// payload's size and CRC-32C (4 bytes each), and the payload. The salt changes
// when a file is reused, and lets a scan find the entries after a damaged one.
// A closed file ends with a summary, which is an entry with the complement of the salt.
const (
	magic            = "PHLG"
	formatVersion    = 1
	fileHeaderBytes  = 20
	entryHeaderBytes = 16
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendFileHeader(buffer []byte, salt uint64) []byte {
	header := binary.LittleEndian.AppendUint32([]byte(magic), formatVersion)
	header = binary.LittleEndian.AppendUint64(header, salt)
	return binary.LittleEndian.AppendUint32(append(buffer, header...), crc32.Checksum(header, castagnoli))
}

func getSalt(file []byte) uint64 { return binary.LittleEndian.Uint64(file[8:]) }

func appendEntry(buffer []byte, salt uint64, message pb.Message) []byte {
	start, size := len(buffer), pb.Size(message)
	buffer = slices.Grow(buffer, entryHeaderBytes+size)[:start+entryHeaderBytes+size]
	pb.MarshalInto(buffer[start+entryHeaderBytes:], message)
	putEntryHeader(buffer[start:], salt)
	return buffer
}

// putEntryHeader sets the header of an entry that has its payload.
func putEntryHeader(entry []byte, salt uint64) {
	payload := entry[entryHeaderBytes:]
	binary.LittleEndian.PutUint64(entry, salt)
	binary.LittleEndian.PutUint32(entry[8:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(entry[12:], crc32.Checksum(payload, castagnoli))
}

// checkFileHeader fails for an intact header of another format version.
func checkFileHeader(file []byte) (isIntact bool, _ error) {
	if len(file) < fileHeaderBytes || string(file[:4]) != magic ||
		crc32.Checksum(file[:16], castagnoli) != binary.LittleEndian.Uint32(file[16:]) {
		return false, nil
	}
	if version := binary.LittleEndian.Uint32(file[4:]); version != formatVersion {
		return false, fmt.Errorf("log has format version %d, this program supports %d", version, formatVersion)
	}
	return true, nil
}

// scanEntries returns the intact payloads of a file. It skips damaged entries,
// and a file with a damaged header: their records are unknown, and come back by repair.
func scanEntries(file []byte) ([][]byte, error) {
	if isIntact, err := checkFileHeader(file); !isIntact {
		return nil, err
	}
	return findPayloads(file[fileHeaderBytes:], getSalt(file)), nil
}

// findPayloads returns the intact payloads that follow salt in rest, as slices of that.
func findPayloads(rest []byte, salt uint64) (payloads [][]byte) {
	marker := binary.LittleEndian.AppendUint64(nil, salt)
	for {
		_, after, found := bytes.Cut(rest, marker)
		if !found || len(after) < 8 {
			return payloads
		}
		rest = after
		size := int64(binary.LittleEndian.Uint32(after))
		if size > 0 && size <= int64(len(after)-8) && crc32.Checksum(after[8:8+size], castagnoli) == binary.LittleEndian.Uint32(after[4:]) {
			payloads, rest = append(payloads, after[8:8+size]), after[8+size:]
		}
	}
}
