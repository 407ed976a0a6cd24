package etcdclient

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
)

func (m member) Commit(ctx context.Context, transaction etcd.Transaction) (*etcd.TransactionResponse, error) {
	result, err := m.client.Do(ctx, convertTransaction(transaction))
	if isRefusal(err) {
		return nil, fmt.Errorf("%w: %w", etcd.ErrRefused, err)
	}
	if err != nil {
		return nil, err
	}
	outcome := result.Txn()
	response := &etcd.TransactionResponse{Header: convertHeader(outcome.Header), Succeeded: outcome.Succeeded}
	for _, operation := range outcome.Responses {
		if nested := operation.GetResponseTxn(); nested != nil {
			response.NestedSucceeded = append(response.NestedSucceeded, nested.Succeeded)
		}
	}
	return response, nil
}

func isRefusal(err error) bool {
	// gRPC refuses a message that far exceeds --max-request-bytes. etcd has the same code for transient errors.
	isLargeMessage := status.Code(err) == codes.ResourceExhausted && strings.Contains(err.Error(), "larger than max")
	return isLargeMessage || errors.Is(err, rpctypes.ErrTooManyOps) || errors.Is(err, rpctypes.ErrRequestTooLarge) || errors.Is(err, rpctypes.ErrDuplicateKey)
}

func convertTransaction(transaction etcd.Transaction) clientv3.Op {
	comparisons := make([]clientv3.Cmp, 0, len(transaction.If))
	for _, comparison := range transaction.If {
		comparisons = append(comparisons, convertComparison(comparison))
	}
	operations := make([]clientv3.Op, 0, len(transaction.Then)+len(transaction.Nested))
	for _, operation := range transaction.Then {
		operations = append(operations, convertOperation(operation))
	}
	for _, nested := range transaction.Nested {
		operations = append(operations, convertTransaction(nested))
	}
	return clientv3.OpTxn(comparisons, operations, nil)
}

func convertComparison(comparison etcd.Comparison) clientv3.Cmp {
	switch comparison.Kind {
	case etcd.ValueEquals:
		return clientv3.Compare(clientv3.Value(comparison.Key), "=", comparison.Value)
	case etcd.PrefixCreatedAtMost:
		return clientv3.Compare(clientv3.CreateRevision(comparison.Key), "<", comparison.Revision+1).WithPrefix()
	case etcd.ModRevisionAtLeast:
		return clientv3.Compare(clientv3.ModRevision(comparison.Key), ">", comparison.Revision-1)
	case etcd.ModRevisionAtMost:
		return clientv3.Compare(clientv3.ModRevision(comparison.Key), "<", comparison.Revision+1)
	default:
		return clientv3.Compare(clientv3.ModRevision(comparison.Key), "=", comparison.Revision)
	}
}

func convertOperation(operation etcd.Operation) clientv3.Op {
	switch operation.Kind {
	case etcd.Delete:
		return clientv3.OpDelete(operation.Key)
	case etcd.DeletePrefix:
		return clientv3.OpDelete(operation.Key, clientv3.WithPrefix())
	default:
		return clientv3.OpPut(operation.Key, operation.Value)
	}
}
