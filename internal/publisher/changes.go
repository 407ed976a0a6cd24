package publisher

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/formats/c37118"
)

// announcementDuration is the time for which IEEE C37.118 sets the configuration change bit.
const announcementDuration = time.Minute

// History has the layout that each output has served last. The publishers that replace each other share it, and run one at a time.
type History map[outputKey]*layout

type outputKey struct {
	listen string
	idCode uint16
}

// recordLayout makes next announce a change if it differs from the previous layout of its output.
func (h History) recordLayout(listen string, next *layout) {
	key := outputKey{listen, next.idCode}
	if previous := h[key]; previous != nil && previous.fingerprint == next.fingerprint {
		next.announcementEnd = previous.announcementEnd
	} else if previous != nil {
		next.announcementEnd = time.Now().Add(announcementDuration)
	}
	h[key] = next
}

func (l *layout) computeFingerprint() uint64 {
	digest := xxhash.New()
	_, _ = digest.Write(l.encodeConfig(c37118.TypeConfig3, c37118.Config3NameBytes)) // A digest returns no error.
	for _, column := range l.columns {
		fmt.Fprintln(digest, column.stream.ID, column.position, column.multiplier, column.offset)
	}
	return digest.Sum64()
}
