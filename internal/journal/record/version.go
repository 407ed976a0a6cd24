package record

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// The encoded tags of RecordBody.layouts, RecordBody.mutations and Mutation.kind.
const (
	layoutTag   = 1<<3 | byte(protowire.BytesType)
	mutationTag = 2<<3 | byte(protowire.BytesType)
	kindTag     = 1<<3 | byte(protowire.VarintType)
)

// kindVersions has the format version that introduced each mutation kind.
var kindVersions = [...]cluster.FormatVersion{
	pb.Mutation_KIND_POINTS:          cluster.FormatVersion1,
	pb.Mutation_KIND_DELETE_INTERVAL: cluster.FormatVersion1,
	pb.Mutation_KIND_DELETE_STREAM:   cluster.FormatVersion1,
	pb.Mutation_KIND_DESCRIBE:        cluster.FormatVersion1,
	pb.Mutation_KIND_UPDATE_TAGS:     cluster.FormatVersion2,
	pb.Mutation_KIND_RUN_POINTS:      cluster.FormatVersion5,
}

func newUnknownKindError(kind pb.Mutation_Kind) error {
	return series.Errorf(series.CodeInvalid, "mutation has the unknown kind %d", kind)
}

// FindRequiredVersion returns the lowest format version that has every mutation kind of the body
// of a Builder's record. It refuses an unknown kind, and an unknown field of the body, which a rewrite
// would drop. It reads only the first field of each mutation, which is the kind unless that is zero.
func FindRequiredVersion(body []byte) (cluster.FormatVersion, error) {
	version := cluster.FormatVersion1
	for len(body) > 0 {
		tag, value, rest, err := cutField(body)
		if err != nil {
			return 0, err
		}
		body = rest
		if tag == layoutTag || len(value) == 0 || value[0] != kindTag {
			continue
		}
		kind, length := protowire.ConsumeVarint(value[1:])
		if length < 0 || kind >= uint64(len(kindVersions)) {
			return 0, newUnknownKindError(pb.Mutation_Kind(kind))
		}
		version = max(version, kindVersions[kind])
	}
	return version, nil
}

// cutField splits the nonempty remainder of a record's body after its first field.
func cutField(body []byte) (tag byte, value, rest []byte, _ error) {
	tag = body[0]
	value, length := protowire.ConsumeBytes(body[1:])
	if length < 0 || (tag != layoutTag && tag != mutationTag) {
		return 0, nil, nil, series.Errorf(series.CodeInvalid, "record body has an unknown or truncated field with tag=%#x", tag)
	}
	return tag, value, body[1+length:], nil
}
