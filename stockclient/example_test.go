package stockclient_test

import (
	"context"
	"fmt"
	"log"
	"time"

	pd "github.com/tikv/pd/client"

	"github.com/ledgerline/meridian/stockclient"
)

func ExampleWrapPD() {
	life := context.Background()
	client, err := pd.NewClientWithContext(life, []string{"127.0.0.1:2379"}, pd.SecurityOption{})
	if err != nil {
		log.Fatal(err)
	}
	client = stockclient.WrapPD(life, client)
	defer client.Close()

	ctx, cancel := context.WithTimeout(life, time.Second)
	defer cancel()
	fmt.Println(client.GetTS(ctx))
}
