package etcdmember

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// maxStopDigests bounds the digests that no member redeems, because it has joined instead.
const maxStopDigests = 16

// stopWitness holds digests of the disks with which other members have stopped.
//
// Invariant: a digest is at one witness, and is redeemed once. A disk that matches it has not voted since.
type stopWitness struct {
	mutex   sync.Mutex
	digests []uint64
}

// recordDigest returns digest.
func (w *stopWitness) recordDigest(digest uint64) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.digests = append(w.digests[max(len(w.digests)+1-maxStopDigests, 0):], digest)
	return digest
}

// redeemDigest removes and returns digest, or returns zero if that is not recorded.
func (w *stopWitness) redeemDigest(digest uint64) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.Index(w.digests, digest)
	if index < 0 {
		return 0
	}
	w.digests = slices.Delete(w.digests, index, index+1)
	return digest
}

// stopReceipt is the file that names the witness of a member's last stop.
type stopReceipt struct {
	WitnessURLs []string `json:"witness_urls"`
	// Nonce differs for each witness that was asked, so a request whose response was lost leaves no second valid digest.
	Nonce string `json:"nonce"`
}

// getReceiptPath is inside etcd's own directory, so that the file is discarded with the log.
func getReceiptPath(dataDirectory string) string {
	return filepath.Join(datadir.ToMemberDir(dataDirectory), "stop-receipt")
}

// callWitness reports whether the witness of receipt has accepted the digest of disk in a call of method.
func (s *starter) callWitness(ctx context.Context, method string, receipt stopReceipt, disk diskState) bool {
	client, err := dialMember(&membership.Member{Attributes: membership.Attributes{ClientURLs: receipt.WitnessURLs}}, s.clientTLS)
	if err != nil {
		return false
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	digest := max(xxhash.Sum64String(fmt.Sprintf("%s %+v", receipt.Nonce, disk)), 1)
	return callMethod(ctx, client, method, digest) == digest
}

// recordStop gives the digest of the final disk of server to the first other voter that answers.
func (s *starter) recordStop(server *etcdserver.EtcdServer) error {
	select {
	case <-server.StopNotify():
	default:
		return errors.New("the etcd member is still running")
	}
	disk, err := readDisk(s.DataDirectory)
	if err != nil {
		return err
	}
	for _, member := range server.Cluster().Members() {
		receipt := stopReceipt{WitnessURLs: member.ClientURLs, Nonce: rand.Text()}
		if member.ID != server.MemberID() && !member.IsLearner && s.callWitness(context.Background(), recordStopMethod, receipt, disk) {
			content, err := json.Marshal(receipt)
			return errors.Join(err, os.WriteFile(getReceiptPath(s.DataDirectory), content, 0o600))
		}
	}
	return errors.New("no other voter has answered")
}

// redeemReceipt reports whether a witness confirms that the member last stopped with disk. It succeeds once for each stop.
func (s *starter) redeemReceipt(ctx context.Context, disk diskState) bool {
	var receipt stopReceipt
	content, err := os.ReadFile(getReceiptPath(s.DataDirectory))
	return err == nil && json.Unmarshal(content, &receipt) == nil && s.callWitness(ctx, redeemStopMethod, receipt, disk)
}
