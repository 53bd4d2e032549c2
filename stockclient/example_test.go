package stockclient_test

import (
	"context"
	"fmt"
	"log"
	"time"

	pd "github.com/tikv/pd/client"

	"github.com/ledgerline/meridian/stockclient"
)

func ExampleDial() {
	life := context.Background()
	client, err := stockclient.Dial(life, []string{"127.0.0.1:2379"}, pd.SecurityOption{})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	ctx, cancel := context.WithTimeout(life, time.Second)
	defer cancel()
	fmt.Println(client.GetTS(ctx))
}
