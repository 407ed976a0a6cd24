package segment

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

// An envelope is a magic number, the format version, the size of a protobuf
// message and a CRC-32C (4 bytes each), and then the message. The CRC covers the
// fields before it and the message, so that another version differs from damage.
const (
	formatVersion       = 1
	envelopeHeaderBytes = 16
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// EncodeEnvelope returns message with a header. magic has 4 bytes.
func EncodeEnvelope(magic string, message pb.Message) []byte {
	size := pb.Size(message)
	envelope := make([]byte, envelopeHeaderBytes+size)
	pb.MarshalInto(envelope[envelopeHeaderBytes:], message)
	copy(envelope, magic)
	binary.LittleEndian.PutUint32(envelope[4:], formatVersion)
	binary.LittleEndian.PutUint32(envelope[8:], uint32(size))
	binary.LittleEndian.PutUint32(envelope[12:], crc32.Update(crc32.Checksum(envelope[:12], castagnoli), castagnoli, envelope[envelopeHeaderBytes:]))
	return envelope
}

// DecodeEnvelope decodes the envelope at the start of a file of fileSize bytes
// into message, and returns the envelope's size. Damage is an error with
// series.CodeDataLoss, and an intact file of another version is not.
func DecodeEnvelope(magic string, file io.ReaderAt, fileSize int64, message pb.Message) (int64, error) {
	encoded, err := readEnvelope(magic, file, fileSize, message)
	if err != nil {
		return 0, err
	}
	return envelopeHeaderBytes + int64(len(encoded)), nil
}

// readEnvelope is DecodeEnvelope, but returns the encoded message.
func readEnvelope(magic string, file io.ReaderAt, fileSize int64, message pb.Message) ([]byte, error) {
	var header [envelopeHeaderBytes]byte
	if _, err := file.ReadAt(header[:], 0); err != nil {
		return nil, series.Errorf(series.CodeDataLoss, "read header of %s file: %v", magic, err)
	}
	version, size := binary.LittleEndian.Uint32(header[4:]), int64(binary.LittleEndian.Uint32(header[8:]))
	if string(header[:4]) != magic || envelopeHeaderBytes+size > fileSize {
		return nil, series.Errorf(series.CodeDataLoss, "file of %d bytes has magic=%q size=%d, expected magic=%q", fileSize, header[:4], size, magic)
	}
	encoded, err := readChecked(file, envelopeHeaderBytes, size, crc32.Checksum(header[:12], castagnoli), binary.LittleEndian.Uint32(header[12:]))
	if err != nil {
		return nil, err
	}
	if version != formatVersion {
		return nil, series.Errorf(series.CodeInvalid, "%s file has format version %d, this program supports %d", magic, version, formatVersion)
	}
	if err := pb.Unmarshal(encoded, message); err != nil {
		return nil, series.Errorf(series.CodeDataLoss, "decode %s file: %v", magic, err)
	}
	return encoded, nil
}

func readBytes(file io.ReaderAt, offset, size int64) ([]byte, error) {
	data := make([]byte, size)
	if err := fillBuffer(file, offset, data); err != nil {
		return nil, err
	}
	return data, nil
}

func fillBuffer(file io.ReaderAt, offset int64, buffer []byte) error {
	if count, err := file.ReadAt(buffer, offset); count < len(buffer) {
		return series.Errorf(series.CodeDataLoss, "read %d bytes at offset %d: %v", len(buffer), offset, err)
	}
	return nil
}

// readChecked reads bytes whose CRC, continued from initial, must be expected.
func readChecked(file io.ReaderAt, offset, size int64, initial, expected uint32) ([]byte, error) {
	data, err := readBytes(file, offset, size)
	if err != nil {
		return nil, err
	}
	if actual := crc32.Update(initial, castagnoli, data); actual != expected {
		return nil, series.Errorf(series.CodeDataLoss, "%d bytes at offset %d have checksum %08x, expected %08x", size, offset, actual, expected)
	}
	return data, nil
}

// ReadEnvelopeFile decodes a small file that EncodeEnvelope has written.
func ReadEnvelopeFile(directory vfs.FS, name, magic string, message pb.Message) error {
	data, err := vfs.ReadFile(directory, name)
	if err == nil {
		_, err = DecodeEnvelope(magic, bytes.NewReader(data), int64(len(data)), message)
	}
	return err
}
