package etcdmember

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"

	renameio "github.com/google/renameio/v2/maybe"

	"github.com/phasordb/phasordb/internal/cluster/lineage"
)

// promotionFileName is absent from the data directory of a member that no promotion has affected.
const promotionFileName = "promotion"

// promotionRecord is the content of that file.
type promotionRecord struct {
	// Promotions is the lineage of the member's log.
	Promotions lineage.Promotions `json:"promotions,omitempty"`
	// Fence is the promotion that has counted this disk, or zero. Such a disk must not give the former voters a quorum again.
	Fence uint64 `json:"fence,omitempty"`
}

// readPromotionRecord returns a fence if the file is unreadable, so that the member only joins.
func readPromotionRecord(dataDirectory string) (record promotionRecord) {
	path := filepath.Join(dataDirectory, promotionFileName)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &record)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the promotions of the etcd member", "path", path, "error", err)
		return promotionRecord{Fence: math.MaxUint64}
	}
	return record
}

func writePromotionRecord(dataDirectory string, record promotionRecord) error {
	content, err := json.Marshal(record)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(filepath.Join(dataDirectory, promotionFileName), content, 0o600); err != nil {
		return err
	}
	return syncDirectory(dataDirectory)
}
