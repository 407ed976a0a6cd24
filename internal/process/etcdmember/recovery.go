package etcdmember

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// A member recovers if the running voters have no quorum without it, but intersect every quorum: 3 of 6. It also needs a witness: see witness.go.
// It moves them to a new term, replaces its disk by a copy of the one with the newest log, and keeps its member ID.
//
// Invariant: the copy has every entry that the member's forgotten acknowledgements can commit, and its term exceeds that of
// every forgotten vote. journal/decisions/six-members.md has the argument, and test/modelcheck/recovery_test.go the model.

const (
	// termsPerRecovery exceeds the elections that can have started without the knowledge of any donor.
	termsPerRecovery = 1 << 32
	copyTimeout      = time.Minute
	// recoveryName names the directory in the data directory that holds an incomplete copy.
	recoveryName = "recovery"
)

// listDonorURLs returns the peer URLs of the running voters, or nil if they cannot intersect every quorum.
func listDonorURLs(peers map[string]*peerState) (peerURLs []string) {
	voterCount := 0
	for _, peer := range discountForeignMembers(peers) {
		if peer != nil && peer.IsVoter {
			peerURLs, voterCount = append(peerURLs, peer.PeerURL), max(voterCount, countVoters(peer.Members))
		}
	}
	if len(peerURLs) < cluster.IntersectingQuorum(voterCount) {
		return nil
	}
	return peerURLs
}

// recoverDisk fetches a copy into the directory recoveryName. ownTerm is the Raft term on the member's disk.
func (s *starter) recoverDisk(ctx context.Context, peers map[string]*peerState, donorURLs []string, ownTerm uint64) error {
	// The first round changes nothing, so a recovery that cannot succeed costs no election.
	reports, err := s.fenceDonors(ctx, donorURLs, 0)
	if err != nil {
		return err
	}
	if err := checkWitnesses(s.supervisor.getSite(), peers, reports); err != nil {
		return err
	}
	term := (max(ownTerm, findHighestTerm(reports))/termsPerRecovery + 1) * termsPerRecovery
	if reports, err = s.fenceDonors(ctx, donorURLs, term); err != nil {
		return err
	}
	newest := slices.MaxFunc(reports, func(a, b donorReport) int {
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
	})
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	body, err := s.callDonor(ctx, newest.peerURL+copyPath)
	if err != nil {
		return err
	}
	defer body.Close()
	slog.Info("copying the disk of another etcd member", "donor", newest.peerURL, "term", term, "index", newest.LastIndex)
	metadata := &etcdserverpb.Metadata{NodeID: new(newest.Voters[s.getPeerURL()]), ClusterID: &newest.ClusterID}
	directory := filepath.Join(s.DataDirectory, recoveryName)
	if err := writeCopy(directory, body, metadata, findHighestTerm(reports)); err != nil {
		return fmt.Errorf("copy the disk of %s: %w", newest.peerURL, err)
	}
	return s.checkCopy(directory)
}

func findHighestTerm(reports []donorReport) (term uint64) {
	for _, report := range reports {
		term = max(term, report.Term)
	}
	return term
}

// fenceDonors returns the reports of donors that have reached term, if they suffice.
func (s *starter) fenceDonors(ctx context.Context, donorURLs []string, term uint64) ([]donorReport, error) {
	ctx, cancel := context.WithTimeout(ctx, slowRequestTimeout)
	defer cancel()
	reports := make([]donorReport, len(donorURLs))
	calls := task.StartCalls(task.System, len(donorURLs), func(index int) error {
		body, err := s.callDonor(ctx, fmt.Sprintf("%s%s?term=%d", donorURLs[index], fencePath, term))
		if err != nil {
			return err
		}
		defer body.Close()
		reports[index].peerURL = donorURLs[index]
		return json.NewDecoder(body).Decode(&reports[index])
	})
	var failures error
	for range donorURLs {
		_, err := calls.Next()
		failures = errors.Join(failures, err)
	}
	if failures != nil {
		return nil, failures
	}
	return reports, checkDonors(s.getPeerURL(), reports)
}

// checkDonors returns nil if the donors intersect every quorum of every membership that can be in force.
func checkDonors(ownURL string, reports []donorReport) error {
	first := reports[0]
	if first.Voters[ownURL] == 0 {
		return fmt.Errorf("%s does not list %s as a voter", first.peerURL, ownURL)
	}
	for _, report := range reports {
		if report.ClusterID != first.ClusterID || !maps.Equal(report.Voters, first.Voters) {
			return fmt.Errorf("%s and %s list different voters", first.peerURL, report.peerURL)
		}
		for _, voterIDs := range report.Memberships {
			isDonor := func(id uint64) bool {
				return slices.ContainsFunc(reports, func(donor donorReport) bool { return donor.MemberID == id })
			}
			absentCount := len(slices.DeleteFunc(slices.Clone(voterIDs), isDonor))
			if absentCount >= cluster.Majority(len(voterIDs)) {
				return fmt.Errorf("%d of the %d voters that %s lists do not run, and may have committed an entry", absentCount, len(voterIDs), report.peerURL)
			}
		}
	}
	return nil
}

func (s *starter) callDonor(ctx context.Context, url string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := s.peerClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		message, _ := bufio.NewReader(io.LimitReader(response.Body, 512)).ReadString('\n') // The status suffices.
		return nil, fmt.Errorf("%s answered %s: %q", url, response.Status, message)
	}
	return response.Body, nil
}

// writeCopy creates a data directory from a response to copyPath, for the member of metadata, with at least minTerm and no vote.
func writeCopy(directory string, response io.Reader, metadata *etcdserverpb.Metadata, minTerm uint64) error {
	reader := bufio.NewReader(response)
	line, err := reader.ReadBytes('\n')
	if err != nil {
		return err
	}
	var header copyHeader
	if err := errors.Join(json.Unmarshal(line, &header), os.MkdirAll(datadir.ToSnapDir(directory), 0o700)); err != nil {
		return err
	}
	database, err := os.OpenFile(datadir.ToBackendFileName(directory), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = io.CopyN(database, reader, header.DatabaseBytes)
	if err := errors.Join(err, database.Sync(), database.Close(), syncDirectory(datadir.ToSnapDir(directory))); err != nil {
		return err
	}
	log, err := createLog(directory, metadata)
	if err != nil {
		return err
	}
	state := &raftpb.HardState{Term: new(max(minTerm, header.Term)), Commit: &header.Commit}
	return errors.Join(log.SaveSnapshot(header.Snapshot), log.Save(state, header.Entries), log.Close())
}

func createLog(dataDirectory string, metadata *etcdserverpb.Metadata) (*wal.WAL, error) {
	encodedMetadata, err := proto.Marshal(metadata)
	if err != nil {
		return nil, err
	}
	return wal.Create(zap.NewNop(), datadir.ToWALDir(dataDirectory), encodedMetadata)
}

// checkCopy returns nil if the copy in directory is intact, and lists this member as a voter with its name and its peer URL.
func (s *starter) checkCopy(directory string) error {
	copied, err := readDisk(directory)
	if err != nil {
		return fmt.Errorf("read the copy in %s: %w", directory, err)
	}
	if !copied.IsVoter {
		return fmt.Errorf("the copy in %s does not list %s as a voter", directory, s.getPeerURL())
	}
	return s.checkDiskOwner(copied)
}

// removeCopy frees the space of a copy that failed or was interrupted.
func removeCopy(dataDirectory string) error {
	return os.RemoveAll(filepath.Join(dataDirectory, recoveryName))
}

// installCopy replaces the member's state by the result of recoverDisk. A crash leaves either, or a discarded disk.
func installCopy(dataDirectory string) error {
	copied := filepath.Join(dataDirectory, recoveryName)
	if err := discardDisk(dataDirectory); err != nil {
		return err
	}
	if err := os.Rename(datadir.ToMemberDir(copied), datadir.ToMemberDir(dataDirectory)); err != nil {
		return err
	}
	return errors.Join(syncDirectory(dataDirectory), removeCopy(dataDirectory))
}
