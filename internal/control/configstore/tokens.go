package configstore

import (
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/security"
)

const tokensKey = statePrefix + "tokens"

func encodeTokens(list *cluster.TokenList) string {
	record := &pb.TokenListRecord{RevokedSha256: slices.Sorted(maps.Keys(list.IsRevoked))}
	for _, digest := range slices.Sorted(maps.Keys(list.ByDigest)) {
		record.Tokens = append(record.Tokens, pb.NewToken(list.ByDigest[digest]))
	}
	return marshalMessage(record) + list.Unknown
}

func applyTokens(state *cluster.State, entry *mvccpb.KeyValue) error {
	var record pb.TokenListRecord
	if err := record.UnmarshalVT(entry.Value); err != nil {
		return err
	}
	list := cluster.TokenList{Revision: entry.ModRevision, ByDigest: map[string]security.Token{}, Unknown: record.GetUnknownFields()}
	for _, message := range record.Tokens {
		list.ByDigest[message.Sha256] = message.ToToken()
	}
	state.Tokens = list.Revoke(record.RevokedSha256...)
	return nil
}
