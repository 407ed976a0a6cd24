package etcdmember

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	renameio "github.com/google/renameio/v2/maybe"
)

// joinVotersName is the file with the peer URLs of the voters through which an unfinished join began. Without it,
// members whose --peers lack those voters would see only discarded disks after a crash, and create a second config store.
const joinVotersName = "join-voters"

// writeJoinVoters stores the voters that the running members among peers list, unless --peers has them all,
// because a full disk has no space until discardDisk. That then syncs the data directory.
func (s *starter) writeJoinVoters(peers map[string]*peerState) error {
	voters := map[string]string{}
	_, current := listMemberships(peers, nil)
	for _, membership := range current {
		maps.Copy(voters, membership)
	}
	hasUnlistedVoter := false
	for name, peerURL := range voters {
		hasUnlistedVoter = hasUnlistedVoter || peerURL != toPeerURL(s.Peers[name])
	}
	if !hasUnlistedVoter {
		return removeJoinVoters(s.DataDirectory)
	}
	content, err := json.Marshal(voters)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(s.DataDirectory, 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(s.DataDirectory, joinVotersName), content, 0o600)
}

// readJoinVoters returns nil if no join is unfinished.
func readJoinVoters(dataDirectory string) (voters map[string]string, _ error) {
	path := filepath.Join(dataDirectory, joinVotersName)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &voters)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s; list all coordinators in --peers and delete that file: %w", path, err)
	}
	return voters, nil
}

func removeJoinVoters(dataDirectory string) error {
	return os.RemoveAll(filepath.Join(dataDirectory, joinVotersName))
}
