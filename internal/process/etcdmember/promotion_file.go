package etcdmember

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"

	"github.com/phasordb/phasordb/internal/cluster/lineage"
)

// promotionFileName names the file that records a member's promotions and its fence. Release 0.5.0 writes it only for a promotion.
const promotionFileName = "promotion"

// promotionRecord is the content of that file.
type promotionRecord struct {
	// Promotions is the lineage of the member's log.
	Promotions lineage.Promotions `json:"promotions,omitempty"`
	// Fence is the promotion that has counted this disk, or zero. Such a disk must not give the former voters a quorum again.
	Fence uint64 `json:"fence,omitempty"`
	// ClusterID and MemberID are etcd's, or zero if they are unknown. They outlast a damaged or discarded log.
	ClusterID uint64 `json:"cluster_id,omitempty"`
	MemberID  uint64 `json:"member_id,omitempty"`
	// FileIdentity is the readFileIdentity of the file itself. Each change replaces the file, so a copy from before a fence has another.
	// It is empty in the result of readPromotionRecord for a copy.
	FileIdentity string `json:"file_identity,omitempty"`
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
	if identity, _ := readFileIdentity(path); identity != record.FileIdentity { // It is empty after an error.
		record.FileIdentity = ""
	}
	return record
}

// writePromotionRecord replaces the file atomically, and returns record with the new FileIdentity.
func writePromotionRecord(dataDirectory string, record promotionRecord) (promotionRecord, error) {
	path := filepath.Join(dataDirectory, promotionFileName)
	if err := os.RemoveAll(path + ".new"); err != nil {
		return record, err
	}
	file, err := os.OpenFile(path+".new", os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return record, err
	}
	record.FileIdentity, _ = readFileIdentity(file.Name()) // Without one, the member is no witness.
	if err := errors.Join(json.NewEncoder(file).Encode(record), file.Sync(), file.Close()); err != nil {
		return record, err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return record, err
	}
	return record, syncDirectory(dataDirectory)
}
