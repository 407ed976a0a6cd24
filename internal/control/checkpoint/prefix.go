package checkpoint

import (
	"context"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	// minPrefixBytes holds the records of about 500 nodes.
	minPrefixBytes = 64 << 10
	// A checkpoint of up to maxSmallBytes is always read whole.
	maxSmallBytes = 4 * minPrefixBytes
)

// IsLarge reports whether ReadWithoutRanges can read less than Read.
func (e Entry) IsLarge() bool { return e.Size > maxSmallBytes }

// ReadWithoutRanges is Read for a caller that every node runs. If the checkpoint is large, the result may have no ranges,
// and no checksum has verified it. It can then confirm what the caller expects, but must never cause a refusal or a deletion.
func ReadWithoutRanges(ctx context.Context, objects objectstore.Store, entry Entry) (*cluster.State, error) {
	for length := minPrefixBytes; entry.IsLarge() && int64(length) <= entry.Size/2; length *= 4 {
		data, err := objects.ReadAt(ctx, entry.Name, 0, length)
		if err != nil {
			break // Read tries the copies.
		}
		if state := configstore.DecodeCheckpointPrefix(data); state != nil {
			return state, nil
		}
	}
	return Read(ctx, objects, entry)
}
