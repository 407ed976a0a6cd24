package treeformat

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"unsafe"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/series"
)

// RangeRoot is the parsed form of RangeState.Root. Names and tags are apart
// from the catalog because they rarely change. A range without streams or a
// history of changes has neither blob.
type RangeRoot struct {
	RangeIndex        uint32
	Epoch, Sequence   uint64
	Catalog, Metadata Pointer
	// CatalogCopy is in another object than Catalog, whose loss would otherwise cost all trees. It needs format version 4.
	CatalogCopy Pointer
	Version     Version
	// VersionStamp is that of the catalog's newest mark, so that it outlasts the catalog. It is zero before format version 4.
	VersionStamp stamp.Stamp
	UndoLog      UndoLogRoot
	// Deferred locates a list of DeferredBlob.
	Deferred Pointer
	// Marks locates an encoded dedup.Table. It needs format version 5.
	Marks Pointer
	// IsIndexed reports that the trees have their sections, and the catalog their latest points. It needs format version 5.
	IsIndexed bool
}

// The flags of a root say which fields follow.
const (
	flagHasStreams  = 1
	flagHasVersion  = 2
	flagHasUndoLog  = 4
	flagHasDeferred = 8
	// flagHasUndoCopies is UndoLogRoot.HasSecondCopies, and has no field.
	flagHasUndoCopies  = 16
	flagHasCatalogCopy = 32
	// flagHasMetadataCopy is Pointer.HasSecondCopy of the metadata list, and has no field.
	flagHasMetadataCopy = 64
	flagHasStamp        = 128
	flagHasMarks        = 256
	// flagIsIndexed has no field.
	flagIsIndexed = 512
)

// LocateMetadataCopy returns the zero value if the metadata list has one copy.
func (r *RangeRoot) LocateMetadataCopy() *Pointer {
	if !r.Metadata.HasSecondCopy {
		return new(Pointer)
	}
	return LocateSecondCopy(&r.Metadata)
}

func (r *RangeRoot) Encode() []byte {
	buffer := binary.AppendUvarint([]byte{FormatVersion}, uint64(r.RangeIndex))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, r.Epoch), r.Sequence)
	flagsOffset, flags := len(buffer), uint64(0)
	if r.Catalog.IsStored() {
		flags |= flagHasStreams
		buffer = blobio.AppendPointer(buffer, &r.Catalog, new(Pointer))
		buffer = blobio.AppendPointer(buffer, &r.Metadata, &r.Catalog)
	}
	if r.CatalogCopy.IsStored() {
		flags |= flagHasCatalogCopy
		buffer = blobio.AppendLocation(buffer, &r.CatalogCopy, &r.Catalog)
	}
	if r.Metadata.HasSecondCopy {
		flags |= flagHasMetadataCopy
	}
	if r.Version > 0 {
		flags |= flagHasVersion
		buffer = binary.AppendUvarint(buffer, uint64(r.Version))
	}
	if r.UndoLog.Directory.IsStored() {
		flags |= flagHasUndoLog
		buffer = blobio.AppendPointer(buffer, &r.UndoLog.Directory, &r.Metadata)
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(r.UndoLog.OldestTime))
	}
	if r.UndoLog.HasSecondCopies {
		flags |= flagHasUndoCopies
	}
	if r.Deferred.IsStored() {
		flags |= flagHasDeferred
		buffer = blobio.AppendPointer(buffer, &r.Deferred, new(Pointer))
	}
	if r.VersionStamp != (stamp.Stamp{}) {
		flags |= flagHasStamp
		buffer = binary.LittleEndian.AppendUint64(binary.AppendUvarint(buffer, r.VersionStamp.EpochSum), uint64(r.VersionStamp.Time))
	}
	if r.Marks.IsStored() {
		flags |= flagHasMarks
		buffer = blobio.AppendPointer(buffer, &r.Marks, &r.Catalog)
	}
	if r.IsIndexed {
		flags |= flagIsIndexed
	}
	return wire.AppendChecksum(slices.Insert(buffer, flagsOffset, binary.AppendUvarint(nil, flags)...), 0)
}

func ParseRoot(data []byte) (RangeRoot, error) {
	if len(data) == 0 {
		return RangeRoot{}, nil
	}
	decoder := wire.NewCheckedDecoder(data, FormatVersion)
	root := RangeRoot{RangeIndex: uint32(decoder.ReadBounded(math.MaxInt32)), Epoch: decoder.ReadUvarint(), Sequence: decoder.ReadUvarint()}
	flags := decoder.ReadBounded(flagHasStreams | flagHasVersion | flagHasUndoLog | flagHasDeferred | flagHasUndoCopies |
		flagHasCatalogCopy | flagHasMetadataCopy | flagHasStamp | flagHasMarks | flagIsIndexed)
	root.IsIndexed = flags&flagIsIndexed != 0
	if flags&flagHasStreams != 0 {
		root.Catalog = blobio.ReadPointer(decoder, new(Pointer))
		root.Metadata = blobio.ReadPointer(decoder, &root.Catalog)
		root.Metadata.HasSecondCopy = flags&flagHasMetadataCopy != 0
	}
	if flags&flagHasCatalogCopy != 0 {
		root.CatalogCopy = blobio.ReadLocation(decoder, &root.Catalog)
		root.CatalogCopy.Checksum = root.Catalog.Checksum
	}
	if flags&flagHasVersion != 0 {
		root.Version = Version(decoder.ReadUvarint())
	}
	if flags&flagHasUndoLog != 0 {
		root.UndoLog = UndoLogRoot{Directory: blobio.ReadPointer(decoder, &root.Metadata), OldestTime: int64(decoder.ReadUint64())}
		root.UndoLog.HasSecondCopies = flags&flagHasUndoCopies != 0
	}
	if flags&flagHasDeferred != 0 {
		root.Deferred = blobio.ReadPointer(decoder, new(Pointer))
	}
	if flags&flagHasStamp != 0 {
		root.VersionStamp = stamp.Stamp{EpochSum: decoder.ReadUvarint(), Time: int64(decoder.ReadUint64())}
	}
	if flags&flagHasMarks != 0 {
		root.Marks = blobio.ReadPointer(decoder, &root.Catalog)
	}
	if err := decoder.Finish(); err != nil {
		return RangeRoot{}, series.Errorf(series.CodeDataLoss, "parse range root of %d bytes: %v", len(data), err)
	}
	return root, nil
}

// CatalogStream is the tree of one stream.
type CatalogStream struct {
	ID        series.StreamID
	Described bool
	// Tops are subtrees in time order, with decreasing heights. Keeping the
	// right edge as separate subtrees lets an append leave the tall ones alone.
	Tops   []Entry
	Latest LatestPoint
	// Expiry is nil unless a retention has changed the stream.
	Expiry *Expiry
}

// LatestPoint describes the point at the last time of a tree. It needs format version 5.
type LatestPoint struct {
	IsKnown, HasConflict bool
	Value                float64
}

// The flags of a stream in a catalog.
const (
	flagDescribed = 1 << iota
	flagHasLatest
	flagLatestHasConflict
	flagHasExpiry
)

// Catalog lists the streams of a range in the order of their IDs.
type Catalog []CatalogStream

func CompareIDs(a, b series.StreamID) int { return bytes.Compare(a[:], b[:]) }

// FindStream returns nil for an unknown stream.
func (c Catalog) FindStream(id series.StreamID) *CatalogStream {
	index, found := sort.Find(len(c), func(index int) int { return bytes.Compare(id[:], c[index].ID[:]) })
	if !found {
		return nil
	}
	return &c[index]
}

// CatalogBlob is what the catalog pointer of a root refers to.
type CatalogBlob struct {
	Streams Catalog
	History ChangeHistory
}

func (c *CatalogBlob) Encode() []byte {
	buffer := binary.AppendUvarint([]byte{FormatVersion}, uint64(len(c.Streams)))
	var previous Pointer
	for _, stream := range c.Streams {
		flags := byte(0)
		if stream.Described {
			flags |= flagDescribed
		}
		if stream.Latest.IsKnown {
			flags |= flagHasLatest
		}
		if stream.Latest.HasConflict {
			flags |= flagLatestHasConflict
		}
		if stream.Expiry != nil {
			flags |= flagHasExpiry
		}
		buffer = appendEntries(append(append(buffer, stream.ID[:]...), flags), stream.Tops, &previous)
		for index := range stream.Tops {
			buffer = append(buffer, stream.Tops[index].Height)
		}
		if stream.Latest.IsKnown {
			buffer = binary.LittleEndian.AppendUint64(buffer, math.Float64bits(stream.Latest.Value))
		}
		if stream.Expiry != nil {
			buffer = stream.Expiry.appendBinary(buffer)
		}
	}
	if c.History.IsEmpty() {
		return buffer
	}
	for _, stream := range c.Streams {
		buffer = appendVersions(buffer, stream.Tops)
	}
	return c.History.AppendBinary(buffer)
}

func ParseCatalogBlob(data []byte) (blob CatalogBlob, sizeBytes int, err error) {
	decoder := wire.NewDecoder(data, FormatVersion)
	blob.Streams, sizeBytes = readCatalogStreams(decoder)
	if !decoder.HasMore() {
		return blob, sizeBytes, decoder.Finish()
	}
	for _, stream := range blob.Streams {
		readVersions(decoder, stream.Tops)
	}
	history, historyBytes := readChangeHistory(decoder)
	blob.History = history
	return blob, sizeBytes + historyBytes, decoder.Finish()
}

func ParseCatalog(data []byte) (Catalog, int, error) {
	blob, sizeBytes, err := ParseCatalogBlob(data)
	return blob.Streams, sizeBytes, err
}

func readCatalogStreams(decoder *wire.Decoder) (result Catalog, sizeBytes int) {
	result = make(Catalog, decoder.ReadCount(18))
	var previous Pointer
	for index := range result {
		id, flags := decoder.ReadID(), decoder.ReadBounded(flagDescribed|flagHasLatest|flagLatestHasConflict|flagHasExpiry)
		stream := CatalogStream{ID: id, Described: flags&flagDescribed != 0, Tops: readEntries(decoder, &previous)}
		heightLimit := uint8(MaxHeight)
		for topIndex := range stream.Tops {
			height := decoder.ReadUint8()
			if height == 0 || height > heightLimit {
				decoder.Failf("stream %s has a subtree of height %d, expected 1 to %d", stream.ID, height, heightLimit)
			}
			stream.Tops[topIndex].Height, heightLimit = height, height-1
		}
		if flags&flagHasLatest != 0 {
			stream.Latest = LatestPoint{IsKnown: true, HasConflict: flags&flagLatestHasConflict != 0, Value: math.Float64frombits(decoder.ReadUint64())}
		}
		if flags&flagHasExpiry != 0 {
			stream.Expiry = readExpiry(decoder)
			sizeBytes += int(unsafe.Sizeof(*stream.Expiry)) + MeasureEntries(stream.Expiry.Rollups)
		}
		if index > 0 && CompareIDs(result[index-1].ID, stream.ID) >= 0 {
			decoder.Failf("stream %s is out of order", stream.ID)
		}
		result[index] = stream
		sizeBytes += int(unsafe.Sizeof(stream)) + MeasureEntries(stream.Tops)
	}
	return result, sizeBytes
}

// EncodeMetadata encodes the streams of a catalog, in the same order.
func EncodeMetadata(streams []series.Stream) []byte {
	buffer := binary.AppendUvarint([]byte{FormatVersion}, uint64(len(streams)))
	for _, stream := range streams {
		buffer = wire.AppendStream(buffer, stream)
	}
	return buffer
}

func ParseMetadata(data []byte) (streams []series.Stream, sizeBytes int, err error) {
	decoder := wire.NewDecoder(data, FormatVersion)
	streams = make([]series.Stream, decoder.ReadCount(18))
	for index := range streams {
		streams[index] = decoder.ReadStream()
		sizeBytes += memtable.MeasureStream(streams[index])
	}
	return streams, sizeBytes + len(data), decoder.Finish()
}

// CatalogExpansion is the memory for rewriting a catalog or a metadata list, for each of its bytes.
const CatalogExpansion = 8

// CountContent returns the numbers of streams and points.
func (c Catalog) CountContent() series.SnapshotCost {
	cost := series.SnapshotCost{StreamCount: uint64(len(c))}
	for _, stream := range c {
		for index := range stream.Tops {
			cost.PointCount += stream.Tops[index].Count
		}
	}
	return cost
}

// ForgetNames marks the streams of c as unnamed, and returns their metadata.
func (c Catalog) ForgetNames() []series.Stream {
	streams := make([]series.Stream, len(c))
	for index := range c {
		c[index].Described, streams[index].ID = false, c[index].ID
	}
	return streams
}
