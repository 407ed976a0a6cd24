package etcdmember

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"

	renameio "github.com/google/renameio/v2/maybe"
)

// joinVotersName is the file with the peer URLs of the voters through which an unfinished join began.
// Without it, a member whose --peers lacks those voters would wait after a crash, instead of repeating the join.
const joinVotersName = "join-voters"

// discardDiskForJoin calls writeJoinVoters and discardDisk.
func (s *starter) discardDiskForJoin(peers map[string]*peerState) error {
	writeError := s.writeJoinVoters(peers)
	if err := discardDisk(s.DataDirectory); err != nil || writeError == nil {
		return err
	}
	return s.writeJoinVoters(peers) // A full disk has space only now.
}

// writeJoinVoters stores the voters that the running members among peers list, with this member at the URL of its join.
func (s *starter) writeJoinVoters(peers map[string]*peerState) error {
	voters := map[string]string{}
	_, current := listMemberships(peers, nil)
	for _, membership := range current {
		maps.Copy(voters, membership)
	}
	voters[s.Name] = s.getPeerURL()
	content, err := json.Marshal(voters)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(s.DataDirectory, joinVotersName), content, 0o600)
}

// readJoinVoters returns nil if no join is unfinished, or if the file is damaged.
func readJoinVoters(dataDirectory string) (voters map[string]string) {
	path := filepath.Join(dataDirectory, joinVotersName)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &voters)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the voters of the unfinished join", "path", path, "error", err)
		return nil
	}
	return voters
}

func removeJoinVoters(dataDirectory string) error {
	return os.RemoveAll(filepath.Join(dataDirectory, joinVotersName))
}
